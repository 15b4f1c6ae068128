@import java.util.List
@import reprise.report.*
@param JudgedComparison judged
!{Comparison comparison = judged.comparison();}
@template.page(title = "Reprise: " + comparison.b().run() + " against " + comparison.a().run(), body = @`
<header class="${Words.lower(judged.verdict())}">
  <h1>${judged.heading()}</h1>
  <p>Run <b>${comparison.b().title()}</b> (B) against run <b>${comparison.a().title()}</b> (A): ${comparison.headline()} ${judged.allowance()}</p>
</header>
@template.differences(comparison.changes())
<h2>The whole run</h2>
<p>${comparison.overall()}</p>
<p class="note">${comparison.caveats()}</p>
<table class="figures">
  <tr><th class="text">Run</th><th class="text">Capture</th><th class="text">Pace</th><th>Verdict</th><th>Requests</th><th>Mismatches</th><th>Took</th><th>Limit</th></tr>
  @for(Comparison.Side side : List.of(comparison.a(), comparison.b()))
    <tr>
      <td class="text">${side.title()}</td>
      <td class="text">${side.capture()}</td>
      <td class="text">${side.pace()}</td>
      <td>${Words.lower(side.verdict())}</td>
      <td>${Words.count(side.requests())}</td>
      <td>${Words.count(side.mismatches())}</td>
      <td>${Words.duration(side.seconds() * 1e6)}</td>
      <td>${Words.lower(side.limit())}</td>
    </tr>
  @endfor
</table>
@template.usage(comparison.server(), "By the server's own count")
@template.changes(title = "Slower", changes = comparison.slower(), style = "bad")
@for(Comparison.Change change : HtmlPage.first(comparison.slower()))
  @template.diagnosis(change.statement(), change.ratio(), change.diagnosis(), comparison.slower().indexOf(change) < 3)
@endfor
@template.changes(title = "Faster", changes = comparison.faster(), style = "good")
@template.changes(title = "Maybe slower, but within noise", changes = comparison.maybeSlower())
@template.changes(title = "Only a change of over 20% would show", changes = comparison.unjudged(), order = "the most frequent first")
<h2>Over time</h2>
@template.charts(List.of(new HtmlPage.Series("A ", comparison.a().timeline()), new HtmlPage.Series("B ", comparison.b().timeline())))
`)
