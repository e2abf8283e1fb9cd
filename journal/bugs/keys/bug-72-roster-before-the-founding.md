# Bug 72: after a roster that came before the founding, no founder could be left out

**Found by** a tester of the fix of [bug 10](bug-10-silent-founders.md), and a tester of the operator's tools.

**How it showed.** A founder was absent. After `set --new-authority`, `basin found` refused both keys, and the witnesses still obeyed a waiver by the old one.
After `order swap` for a newcomer that did not come, no waiver could name it. No further roster could be signed, so the reach never got a key.

**Cause.** A waiver names the charter's seats, under the charter's authority. The founding goes by the newest roster.

**Fix** (`authority/register.rs`). The authority signs no swap of a station and no change of its own key until a settled record shows the reach's key. So the two agree for as long as a waiver matters.

**Test.** `k2_no_roster_before_the_founding_changes_who_may_be_named_or_who_names_them` in `basin/tests/cli/founding.rs`.

**Cost.** A dead founder is named first, and swapped afterwards. An authority's key that is stolen before the founding takes a new charter. No format changed.
