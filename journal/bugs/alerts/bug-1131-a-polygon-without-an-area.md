# Bug 1131: a polygon that was only a line was accepted

**Found by** an independent test of settings as people write them.

**How it showed.** Its points followed a straight channel, so a consumer that warns by location warned nobody.

**Cause.** The points and edges were checked, and the shape was not.

**Fix.** A polygon of under about a square metre is refused.

**Tests.** `a_polygon_without_an_area_is_refused`.

**Cost.** A relay with such a file does not start until the polygon is mended.
