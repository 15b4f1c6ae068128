@import java.time.temporal.ChronoUnit
@import reprise.report.HtmlPage
@import reprise.report.StatusPage
@import static reprise.report.StatusPage.count
@import static reprise.report.StatusPage.span
@import static reprise.report.StatusPage.text
@param StatusPage page
!{var problems = page.problems();}
!{var capture = page.status().path("recording");}
!{var replay = page.status().path("replay");}
<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; connect-src 'self'; style-src 'unsafe-inline'; script-src 'unsafe-inline'">
<title>Reprise status</title>
<style>$unsafe{HtmlPage.styles()}</style>
</head>
<body>
<p id="stale" class="warning" hidden>These figures are old: <code>reprise status --serve</code> does not answer.</p>
<main>
<header class="${problems.isEmpty() ? "consistent" : "regressions"}">
  <h1>${problems.isEmpty() ? "All is well" : "Needs attention"}</h1>
  @if(!problems.isEmpty())
    <ul>@for(var problem : problems)<li>${problem}</li>@endfor</ul>
  @endif
  <p class="note">As of ${page.time().truncatedTo(ChronoUnit.SECONDS).toString()}</p>
</header>
@if(capture.isObject())
  <h2>Recording ${text(capture, "name")} <span>since ${text(capture, "started")}</span></h2>
  <div class="counts">
    <div><b id="recorded">${count(capture, "requests")}</b>requests</div>
    <div><b>${count(capture, "requests_per_second")}</b>a second, since the start</div>
    <div><b id="gaps">${capture.path("gaps").size()}</b>gaps</div>
    <div><b id="sealing">${span(capture.path("lag"), "sealing_seconds")}</b>sealing is behind</div>
    <div><b>${span(capture.path("lag"), "ordering_seconds")}</b>ordering is behind</div>
    <div><b>${span(capture, "disk_seconds_left")}</b>until a disk is full</div>
  </div>
@elseif(capture.isNull())
  <h2>No capture is recording</h2>
@endif
@if(replay.isObject())
  <h2>${page.follows() ? "Following" : "Replaying"} ${text(replay, "capture")} <span>run ${text(replay, "run")}${replay.path("paused").asBoolean() ? ", paused" : ""}</span></h2>
  <div class="counts">
    <div><b id="replayed">${count(replay, "replayed")}</b>requests replayed</div>
    <div><b>${count(replay, "requests_per_second")}</b>a second</div>
    <div><b id="mismatches">${count(replay, "mismatches")}</b>mismatches</div>
    @if(page.follows())
      <div><b>${page.behind()}</b>requests behind the recording</div>
    @else
      <div><b>${count(replay, "requests")}</b>requests in all</div>
      <div><b>${span(replay, "seconds_left")}</b>left</div>
    @endif
  </div>
@elseif(replay.isNull())
  <h2>No replay is running</h2>
@endif
<h2>Nodes</h2>
<table class="figures">
  <tr><th class="text">Node</th><th class="text">State</th><th class="text">Address</th><th class="text">Doing</th></tr>
  @for(var node : page.status().path("nodes"))
    <tr>
      <td class="text">${text(node, "name")}</td>
      <td class="text ${text(node, "state").equals("running") ? "good" : "bad"}">${text(node, "state")}</td>
      <td class="text">${text(node, "host")}:${text(node, "port")}</td>
      <td class="text">${text(node, "detail")}</td>
    </tr>
  @endfor
</table>
</main>
<script>
async function renew() {
  try {
    const answer = await fetch("/", {signal: AbortSignal.timeout(60000)});
    const fresh = new DOMParser().parseFromString(await answer.text(), "text/html");
    document.querySelector("main").replaceChildren(...fresh.querySelector("main").childNodes);
    document.getElementById("stale").hidden = true;
  } catch {
    document.getElementById("stale").hidden = false;
  }
  setTimeout(renew, 2000);
}
setTimeout(renew, 2000);
</script>
</body>
</html>
