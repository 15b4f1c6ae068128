@import reprise.report.*
@param PathMakeup path
<h2>Critical path <span>${Words.count(path.requests(), "request", "requests")} of the capture that must run one after another</span></h2>
<table class="figures">
  <tr><th class="text">They run</th><th>Share</th><th>Example</th></tr>
  @for(PathMakeup.ByStatement each : path.statements().stream().limit(10).toList())
    <tr><td class="text"><code>${each.label(200)}</code></td><td>${PathMakeup.percent(each.share())}</td><td>${each.request()}</td></tr>
  @endfor
  <tr><th class="text">They wait for</th><th>Share</th><th>Example</th></tr>
  <tr><td class="text">their own session</td><td>${PathMakeup.percent(path.sessionOrder())}</td><td></td></tr>
  @for(PathMakeup.ByObject each : path.objects().stream().limit(10).toList())
    <tr><td class="text">${each.label()}</td><td>${PathMakeup.percent(each.share())}</td><td>${each.request()}</td></tr>
  @endfor
</table>
