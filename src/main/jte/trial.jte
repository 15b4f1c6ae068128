@import java.time.temporal.ChronoUnit
@import java.util.List
@import reprise.report.*
@import reprise.trial.*
@param Trial trial
!{SpeedJudge.Result speed = trial.speed(); Answers answers = trial.candidate().answers();}
@template.page(title = "Reprise: trial of " + trial.capture() + ", " + trial.heading(), body = @`
<header class="${Words.lower(trial.verdict())}">
  <h1>${trial.heading()}</h1>
  <p><b>Answers.</b> ${trial.ofAnswers()}</p>
  <p><b>Speed.</b> ${trial.ofSpeed()}</p>
  @for(Cause cause : trial.causes())<p><b>Why.</b> ${cause.what()}</p>@endfor
  <p class="note">A trial of capture <b>${trial.capture()}</b>, which took ${Words.duration(trial.seconds() * 1e6)} from ${trial.started().truncatedTo(ChronoUnit.SECONDS).toString()}. This page holds no captured values.</p>
</header>
<h2>The servers</h2>
<table class="figures usage">
  <tr><th></th><th class="text">A, the baseline</th><th class="text">B, the candidate</th></tr>
  @for(ServerUsage.Row row : trial.servers())
    <tr><td class="text">${row.what()}</td><td class="text">${row.a()}</td><td class="text">${row.b()}</td></tr>
  @endfor
</table>
@template.differences(trial.otherDifferences())
@if(speed != null && trial.otherDifferences().isEmpty())<p class="note">They have the same settings and extensions.</p>@endif
<h2>The answers <span>against production's</span></h2>
<table class="figures">
  <tr><th class="text">Server</th><th class="text">Run</th><th>Requests</th><th>Mismatched</th><th>Undecidable</th><th>Verdict</th></tr>
  @for(Trial.Server server : List.of(trial.baseline(), trial.candidate()))
    !{Answers its = server.answers();}
    <tr>
      <td class="text">${server == trial.baseline() ? "A" : "B"}</td>
      <td class="text"><a href="../${its.run()}/report.html">${its.run()}</a></td>
      <td>${Words.count(its.requests())}</td>
      <td>${Words.count(its.mismatches())}</td>
      <td>${Words.count(its.undecidable())}</td>
      <td>${Words.lower(its.verdict())}</td>
    </tr>
  @endfor
</table>
<ul>
  @for(String it : HtmlPage.first(answers.differing()))<li>Differs: <code>${Words.label(it, 200)}</code></li>@endfor
  @for(Reason it : answers.reasons())<li>${Words.visible(it.what())} ${Words.visible(it.next())}</li>@endfor
  @for(String it : answers.accepted())<li>Accepted: <code>${Words.label(it, 200)}</code></li>@endfor
</ul>
@if(speed != null)
  <h2>The speed <span>B against A, in ${Words.count(speed.pairs(), "pair", "pairs")} of runs in turn, ${trial.pace()}</span></h2>
  <table class="figures">
    <tr><th class="text">The whole run</th><th colspan="4"></th><th>Change</th><th>Range</th><th></th></tr>
    @for(var it : speed.wholeRun().entrySet())
      <tr><td class="text" colspan="5">${it.getKey()}</td>@template.finding(finding = it.getValue())</tr>
    @endfor
    <tr><th class="text">Statement</th><th>Count</th><th>p50</th><th>p99</th><th>Total</th><th>Change</th><th>Range</th><th></th></tr>
    @for(SpeedJudge.Statement it : HtmlPage.first(speed.statements()))
      <tr>
        <td class="text"><code>${Words.label(it.statement(), 120)}</code></td>
        @template.latencies(it.baseline(), it.candidate())
        @template.finding(finding = it.worst(), measure = it.worst() == it.total() ? "total" : "")
      </tr>
    @endfor
  </table>
  <p class="note">The latencies are the last pair's, A → B. The change is that of the typical latency over all pairs, or of the total time where it says so. Its range is a 99% confidence interval.</p>
  @template.more(speed.statements().size())
  !{List<SpeedJudge.Statement> slower = HtmlPage.first(speed.that(Measure.Standing.SLOWER));}
  @if(!slower.isEmpty())<h2>The slower statements <span>in the last pair</span></h2>@endif
  @for(SpeedJudge.Statement it : slower)
    @template.diagnosis(it.statement(), it.worst().ratio(), it.diagnosis(), slower.indexOf(it) < 1)
  @endfor
  @template.usage(trial.usage(), "The last pair, by the servers' own count")
@endif
<h2>Notes</h2>
<ul class="note">@for(String it : trial.notes())<li>${Words.visible(it)}</li>@endfor</ul>
`)
