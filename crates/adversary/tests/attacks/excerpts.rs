//! What a new sharing costs a station, and what a witness can do with the excerpts that it carries (K3, B3).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Lie, NodeId, Role, World};
use basin_protocol::keys::Excerpts;
use basin_protocol::log::{self, Post};
use basin_protocol::wire::Message;

use crate::ceremony::*;

#[test]
fn b3_a_station_sends_its_dealing_once_and_is_sent_none_and_no_plan_twice() {
    for has_a_silent_witness in [false, true] {
        let mut world = World::signing(full_reach());
        if has_a_silent_witness {
            world.form_gang(&[LYING_WITNESS], Strategy::Silent);
        }
        world.run_epochs(2);
        let letters = world.tap(|letter, message| {
            let is_a_dealing = match message {
                Message::Log(log::Message::Post(post)) => matches!(*post, Post::Dealing(_)),
                Message::Excerpts(it) if !it.commitments.is_empty() => return None,
                Message::Log(_) | Message::Excerpts(_) | Message::Receipts(_) => false,
                _ => return None,
            };
            Some(([letter.from, letter.to], letter.bytes.len(), is_a_dealing))
        });
        // K5: a station is sent these once, even beside a silent witness.
        let commitments = world.tap(|letter, message| {
            matches!(message, Message::Excerpts(it) if !it.commitments.is_empty())
                .then_some((letter.to, letter.bytes.len()))
        });
        force_a_sharing(&mut world);
        world.run_epochs(3);
        let sent = commitments.take();
        assert_eq!(sent.len(), 30);
        assert!(sent.iter().all(|(_, bytes)| *bytes < 9_300), "{sent:?}");
        for station in world.ids(Role::Station) {
            let letters = letters.borrow();
            let own = || letters.iter().filter(|it| it.0.contains(&station));
            assert!(world.holds_share(station));
            assert_eq!(own().filter(|it| it.2).count(), 1, "station {station}");
            // The 30 dealings alone are 69 KB.
            let bytes: usize = own().map(|it| it.1).sum();
            assert!(bytes < 30_000, "station {station}: {bytes} bytes");
        }
    }
}

/// A liar's dealing cheats everybody. The lying witness gives them all the excerpts of a sound one.
#[test]
fn k3_the_excerpts_of_another_dealing_acknowledge_nothing_and_cost_no_share() {
    let mut world = World::signing(full_reach());
    take_over(&mut world, [0]);
    world.enlist(&[LYING_WITNESS], Lie::Twins);
    // The honest are slow to deal, so that the liar's dealing is the oldest.
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Log(log::Message::Post(post)))
            if matches!(*post, Post::Dealing(_)) && (1..30).contains(&letter.from) =>
        {
            Fate::DelayMs(4000)
        }
        _ => Fate::Pass,
    });
    world.plead(0);
    let (head, plan) = await_plan(&mut world, LYING_WITNESS);
    world.pause(LYING_WITNESS);
    post_to_witnesses(&mut world, 0, &head);
    post(&mut world, LYING_WITNESS, &Vec::from_iter(1..30), &head);
    world.run_for_ms(500);
    let receipts =
        world.tap(|it, message| matches!(message, Message::Receipts(_)).then_some(it.from));
    let [sound, bad] =
        [false, true].map(|cheats| deal(&world, (0, &world.node(0).disk), &plan, 1, |_| cheats));
    for (seat, excerpt) in sound.statement.dealing.excerpts(&sound.statement.ceremony, 0) {
        let message = Message::Excerpts(Excerpts {
            plan: plan.slot,
            excerpts: vec![excerpt],
            ..Excerpts::default()
        });
        world.inject(LYING_WITNESS, NodeId::from(seat), message.encode());
    }
    let are_deceived = |_: &World| (1..30).all(|id| receipts.borrow().contains(&id));
    assert!(world.run_until(3000, are_deceived), "some took no false excerpt");
    // A single receipt that is still on its way would bring a true excerpt, and a complaint.
    world.run_for_ms(1000);
    post_to_witnesses(&mut world, 0, &Post::Dealing(bad));
    assert!(world.run_until(MINUTE_MS, |world| world.sharings().len() == 2));
    let made = newest_sharing(&world);
    assert!(!result_of(&world, made).dealings.contains_key(&0));
    assert!(world.log().unwrap().barred.iter().eq([&world.node(0).member.key]));
    world.run_epochs(1);
    assert_eq!(honest_holders(&world, made), 29);
}
