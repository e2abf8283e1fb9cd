# Bug 56: three routes refuse in plain text

**Found by** the reviews of the last release.

**How it showed.** `/reaches/%ff`, `/alerts/%ff/1` and `/assets/%ff/x` were refused in plain text, without `no-store`.

**Cause.** They used the web framework's own reader of paths.

**Fix.** They use one that refuses as the API does.

**Tests.** `a_path_that_is_no_text_is_refused_in_json` (`crates/residents/src/alerts/tests.rs`).

**Cost.** None.

**Left.** Nothing.
