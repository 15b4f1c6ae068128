@import java.util.List
@import reprise.report.*
@param List<HtmlPage.Series> series
<div class="charts" data-series="${HtmlPage.json(series)}"></div>
