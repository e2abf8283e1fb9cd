# Bug 884: `audit --part` failed an export of the last minutes

**Found by** an independent test of the clients and connectors.

**How it showed.** `export --from --to` inside the open page succeeded, and `audit --part` said "it has no signed page".

**Cause.** `--part` let a file lack its last page, unless that was also its first.

**Fix.** It passes a file without a page if that has a genuine reading, and none so late that the page was due. It says in capitals that nothing shows the file complete. Exporting the page before was rejected, since a young reach has none. Plain `audit` is unchanged.

**Tests.** The cases `open_page` and `stripped` in the relay's tests of history.

**Cost.** Status 0 of `--part` no longer implies a page.
