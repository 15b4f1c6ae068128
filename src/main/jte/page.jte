@import gg.jte.Content
@import reprise.report.HtmlPage
@param String title
@param Content body
<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'">
<title>${title}</title>
<style>$unsafe{HtmlPage.styles()}</style>
</head>
<body>
<main>${body}</main>
<script>$unsafe{HtmlPage.scripts()}</script>
</body>
</html>
