//! Attacks on the protocol in the simulator: every strategy of `basin-liar`, and scripts for what
//! needs exact timing or odd messages. Each test names the rules that stand in the attack's way.

mod bids;
mod ceremony;
mod consensus;
mod copies;
mod dealings;
mod erasure;
mod excerpts;
mod excuses;
mod founders;
mod history;
mod late_shares;
mod old_epochs;
mod old_rosters;
mod old_secrets;
mod parked;
mod parts;
mod pleas;
mod repairs;
mod replaced_key;
mod rivals;
mod rosters;
mod scores;
mod script;
mod signing;
mod slowest_epoch;
mod stage;
mod strategies;
mod swaps;
mod two_witnesses;
mod vouchers;
