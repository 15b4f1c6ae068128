@import reprise.report.*
@param int size
@if(size > HtmlPage.TABLE_ROWS)
<p class="note">${Words.count(size - HtmlPage.TABLE_ROWS)} more are in the JSON report.</p>
@endif
