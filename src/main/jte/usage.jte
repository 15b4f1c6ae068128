@import reprise.report.*
@param ServerUsage usage
@param String title
@if(!usage.rows().isEmpty())
  <table class="figures usage">
    <tr><th class="text">${title}</th><th class="text">A</th><th class="text">B</th></tr>
    @for(ServerUsage.Row row : usage.rows())
      <tr><td class="text">${row.what()}</td><td class="text">${row.a()}</td><td class="text">${row.b()}</td></tr>
    @endfor
  </table>
@endif
