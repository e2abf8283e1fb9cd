# Bug 105: no share was given while a swap waited for its date

**Found by** a reader of the key's rules, and then shown in the simulator.

**How it showed.** A swap was dated three minutes ahead, and its newcomer was not running yet. A station that had never held the newest share got none in the minute that is promised. An order may be dated a day ahead.

**Cause.** Under a new roster nobody pleaded, and no plea was heard, since that roster's own sharing was coming. But that one waits for the newcomer's key or for the date.

**Fix** (K2, `keys/planner.rs`). A holder pleads whatever the roster. While the date is over three epochs away the plea is heard, and a plan that fails is made again.
Nearer to the date it is not, so liars cannot make an ordinary `swap` deal without its newcomer.

**Test.** `k2_a_plea_is_heard_while_a_swap_waits_for_its_date_and_its_newcomer` in `adversary/tests/attacks/late_shares.rs`.

**Cost.** A newcomer that starts after such a sharing must plead for its own. Nothing is erased before the date, as before.
