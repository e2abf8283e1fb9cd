use super::*;
use crate::fixture::{DELTA_MS, PERIOD_MS, rosters};
use crate::machine::MAX_MESSAGE_BYTES;

const PEERS: [NodeKey; 2] = [NodeKey([1; 32]), NodeKey([2; 32])];
const NAME: Name<u8> = (7, Digest([7; 32]));

fn board() -> Board<u8, ()> {
    let mut board = Board::default();
    PEERS.into_iter().for_each(|peer| board.meet(peer, BTreeSet::new()));
    board
}

#[test]
fn b2_a_post_is_offered_to_its_audience_until_each_answers_and_again_after_a_restart() {
    let (mut board, rosters) = (board(), rosters(4, 4));
    let offer = [(PEERS[0], Message::Offer(vec![NAME]))];
    board.insert(0, NAME, ());
    board.offer(0, rosters.newest(), NAME, &PEERS[..1]);
    assert_eq!(board.flush(0, rosters.newest()), offer);
    assert_eq!(board.flush(2 * DELTA_MS - 1, rosters.newest()), []);
    assert_eq!(board.flush(2 * DELTA_MS, rosters.newest()), offer);
    assert!(!board.is_answered_by(&NAME, &PEERS[0]));

    board.on_have(&PEERS[0], &[NAME]);
    assert_eq!((board.flush(PERIOD_MS, rosters.newest()), board.wake_at_ms()), (vec![], None));
    board.meet(PEERS[0], BTreeSet::from([NAME]));
    assert_eq!(board.flush(PERIOD_MS, rosters.newest()), offer);
}

#[test]
fn b3_a_new_post_is_offered_again_soon_though_old_offers_are_unanswered() {
    let (mut board, rosters, new) = (board(), rosters(4, 4), (8, Digest([8; 32])));
    board.insert(0, NAME, ());
    board.offer(0, rosters.newest(), NAME, &PEERS[..1]);
    let now_ms = 10 * PERIOD_MS;
    (0..=10).for_each(|period| drop(board.flush(period * PERIOD_MS, rosters.newest())));
    board.insert(now_ms, new, ());
    board.offer(now_ms, rosters.newest(), new, &PEERS[..1]);
    board.flush(now_ms, rosters.newest());
    let again = board.flush(now_ms + 2 * DELTA_MS, rosters.newest());
    assert!(matches!(&again[..], [(_, Message::Offer(names))] if names.contains(&new)));
}

#[test]
fn b3_one_offerer_is_asked_and_one_that_withholds_costs_two_deltas() {
    let (mut board, rosters) = (board(), rosters(4, 4));
    let mut offer = |now_ms, peer: usize| {
        board.on_offer(now_ms, rosters.newest(), &PEERS[peer], vec![(NAME, Interest::Want)])
    };
    assert_eq!([offer(0, 0), offer(1, 1)], [vec![NAME], vec![]]);
    assert_eq!([offer(2 * DELTA_MS, 0), offer(2 * DELTA_MS, 1)], [vec![], vec![NAME]]);
    for now_ms in [PERIOD_MS, 2 * PERIOD_MS, 3 * PERIOD_MS] {
        assert_eq!([offer(now_ms, 0), offer(now_ms, 1)], [[NAME]; 2]);
    }
}

#[test]
fn b3_an_offerer_of_many_has_six_deltas() {
    let (mut board, rosters) = (board(), rosters(4, 4));
    let asked = [(0, 0), (6 * DELTA_MS - 1, 1), (6 * DELTA_MS, 1)].map(|(now_ms, peer)| {
        board
            .on_offer(now_ms, rosters.newest(), &PEERS[peer], vec![(NAME, Interest::WantInBulk)])
            .len()
    });
    assert_eq!(asked, [1, 0, 1]);
}

#[test]
fn b3_offers_that_have_piled_up_bring_one_copy_more() {
    let (mut board, rosters) = (board(), rosters(4, 4));
    let mut offer = |now_ms, peer| {
        let offers = vec![(NAME, Interest::WantInBulk)];
        board.on_offer(now_ms, rosters.newest(), &NodeKey([peer; 32]), offers).len()
    };
    assert_eq!(offer(0, 1), 1);
    assert_eq!([1, 2, 3, 1, 2, 3].map(|peer| offer(6 * DELTA_MS, peer)), [0, 1, 0, 0, 0, 0]);
    assert_eq!([1, 3].map(|peer| offer(12 * DELTA_MS, peer)), [1, 1], "the first takes no turn");
}

#[test]
fn b2_what_it_cannot_judge_yet_is_not_declined() {
    let (mut board, rosters) = (board(), rosters(4, 4));
    for (peer, interest) in PEERS.iter().zip([Interest::Later, Interest::Decline]) {
        assert_eq!(board.on_offer(0, rosters.newest(), peer, vec![(NAME, interest)]), []);
    }
    assert_eq!(board.flush(0, rosters.newest()), [(PEERS[1], Message::Have(vec![NAME]))]);
}

#[test]
fn b2_a_peer_that_has_had_its_ration_waits_and_costs_no_other() {
    let mut rations = Rations::default();
    let [greedy, modest, caller] = [Some(PEERS[0]), Some(PEERS[1]), None].map(|peer| Asker {
        peer,
        bytes_per_s: 1000,
        lasting_bytes_per_s: 1000,
    });
    rations.charge(0, greedy, MAX_MESSAGE_BYTES + 5000);
    assert!(!rations.allows(4999, greedy) && rations.allows(5000, greedy));
    assert!(rations.allows(0, modest) && rations.allows(0, caller));
    rations.charge(0, modest, MAX_MESSAGE_BYTES / 2 + 1);
    assert!(rations.allows(0, modest) && !rations.allows_backfill(0, modest));
}

#[test]
fn b2_a_peer_that_never_stops_asking_comes_down_to_its_lasting_ration() {
    let mut rations = Rations::default();
    let greedy = Asker { peer: Some(PEERS[0]), bytes_per_s: 2000, lasting_bytes_per_s: 200 };
    let kb_in_each_hour = [0, 3600].map(|first_s| {
        let is_served = |second: &u64| {
            let is_allowed = rations.allows(second * 1000, greedy);
            rations.charge(second * 1000, greedy, if is_allowed { 2000 } else { 0 });
            is_allowed
        };
        2 * (first_s..first_s + 3600).filter(is_served).count()
    });
    assert_eq!(kb_in_each_hour, [1050 + 720, 720]);
}
