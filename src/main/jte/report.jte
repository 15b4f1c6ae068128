@import java.time.temporal.ChronoUnit
@import reprise.report.*
@param Report report
@template.page(title = "Reprise: " + report.run() + ", " + Words.lower(report.verdict()), body = @`
<header class="${Words.lower(report.verdict())}">
  <h1>${Words.lower(report.verdict())}</h1>
  <p>${report.headline()}</p>
  <ul>
    @for(Reason reason : report.reasons())
      <li>${Words.visible(reason.what())}@if(!reason.next().isEmpty())<br><b>Next:</b> ${Words.visible(reason.next())}@endif</li>
    @endfor
  </ul>
  @if(report.speed().lateness().isPresent())<p>${report.speed().lateness().get()}</p>@endif
  @for(String it : report.notTested())<p>Not tested: ${it}</p>@endfor
  <p class="note">
    Run <b>${report.title()}</b> of capture <b>${report.capture()}</b>, ${report.pace()}, took ${Words.duration(report.seconds() * 1e6)} from ${report.started().truncatedTo(ChronoUnit.SECONDS).toString()}.
    @if(!report.fault().isEmpty())Planted fault: <b>${report.fault()}</b>.@endif
    @if(!report.values())Values are left out.@endif
  </p>
</header>
<div class="counts">
  <div><b>${Words.count(report.captured())}</b>captured</div><i>=</i>
  <div><b>${Words.count(report.matched())}</b>matched</div><i>+</i>
  <div class="${report.mismatches() > 0 ? "bad" : "plain"}"><b>${Words.count(report.mismatches())}</b>mismatched</div><i>+</i>
  <div><b>${Words.count(report.undecidable())}</b>undecidable</div><i>+</i>
  <div title="Failed in production from outside the data, as by a cancel"><b>${Words.count(report.interrupted())}</b>interrupted</div><i>+</i>
  @if(!report.exclusions().isEmpty())<div><b>${Words.count(report.excluded())}</b>left out</div><i>+</i>@endif
  <div><b>${Words.count(report.notReplayed())}</b>not replayed</div>
</div>
<p class="note">
  ${Words.count(report.requests())} requests replayed and ${Words.count(report.matched() + report.mismatches())} compared, with ${Words.count(report.readsCompared())} of ${Words.count(report.reads())} reads.
  ${report.reachNote()}
  @if(report.placedReads() > 0)The capture's reads that are placed by trying: ${Words.count(report.placedReads())}.@endif
  Final state: ${Words.lower(report.finalState())}.
  Longest stall: ${Words.count(report.longestStallMs())} ms.
  ${Words.count(report.takeovers(), "takeover", "takeovers")}, ${Words.count(report.attempts(), "attempt", "attempts")}.
</p>
@if(!report.firstCauses().isEmpty())
  <h2>First causes <span>${Words.count(Report.Group.total(report.firstCauses()))} that no earlier mismatch explains, earliest first</span></h2>
  @template.groups(report.firstCauses(), true)
  <p class="note">These are examples. <code>reprise mismatches ${report.run()}</code> prints every one, and <code>reprise explain ${report.run()} REQUEST</code> prints one in full.</p>
@endif
@if(!report.knockOns().isEmpty())
  <h2>Knock-on effects <span>${Words.count(Report.Group.total(report.knockOns()))} that follow from a first cause</span></h2>
  @template.groups(report.knockOns(), false)
@endif
@if(!report.errors().isEmpty())
  <h2>Errors</h2>
  <table class="figures">
    <tr><th class="text">Kind</th><th class="text">Statement</th><th>Production</th><th>Replay</th><th>Count</th><th>First request</th></tr>
    @for(Report.ErrorChange error : HtmlPage.first(report.errors()))
      <tr>
        <th class="text">${Words.lower(error.kind())}</th>
        <td class="text"><code>${Words.label(error.statement(), 200)}</code></td>
        <td>${error.expected().isEmpty() ? "success" : error.expected()}</td>
        <td>${error.actual().isEmpty() ? "success" : error.actual()}</td>
        <td>${Words.count(error.count())}</td>
        <td>${error.firstRequest()}</td>
      </tr>
    @endfor
  </table>
  @template.more(report.errors().size())
@endif
@if(report.undecidable() > 0)
  @template.undecidable(report)
@endif
@if(!report.untested().isEmpty())
  <h2>Untested parts <span>a change may reach them</span></h2>
  <p class="note">${report.acceptAdvice()}</p>
  <ul>
    @for(Report.Untested part : report.untested())
      <li><code>${part.title()}</code>: ${part.what()}</li>
    @endfor
  </ul>
@endif
@if(!report.differingTables().isEmpty())
  <h2>Tables whose final state differs</h2>
  <p class="tables">
    @for(String table : HtmlPage.first(report.differingTables()))
      <code>${Words.visible(table)}</code>
    @endfor
  </p>
  @template.more(report.differingTables().size())
@endif
@if(!report.caveats().isEmpty())
  <h2>Caveats <span>what the capture cannot repeat exactly</span></h2>
  <table class="figures">
    <tr><th class="text">Reason</th><th class="text">Example</th><th>Requests, at most</th></tr>
    @for(var caveat : HtmlPage.first(report.caveats()))
      <tr>
        <td class="text">${Words.visible(caveat.reason())}</td>
        <td class="text"><code>${Words.label(caveat.example(), 200)}</code></td>
        <td>${Words.count(caveat.requests())}</td>
      </tr>
    @endfor
  </table>
  @template.more(report.caveats().size())
@endif
@template.speed(report.speed())
@if(report.path().sampled() > 0)
  @template.path(report.path())
@endif
`)
