//! A report's text, and the bound that reports give.

use basin_reading::{NodeKey, Quorum, Report, Scale, Signature, SignedReport, bound_mm};
use ed25519_dalek::{Signer, SigningKey};

#[test]
fn a_report_is_plain_ed25519_over_a_text_that_binds_reach_epoch_level_and_scale() {
    let (scale, later) = (Scale::default(), Scale { from_epoch: 70 });
    let text = format!("basin report v1\ncharter {}\nepoch 77\nlevel_mm -12\n", "0a".repeat(32));
    let said = Report { charter: [10; 32], epoch: 77, level_mm: -12, scale };
    assert_eq!(said.message(), text);
    assert_eq!(Report { scale: later, ..said }.message(), format!("{text}scale 70\n"));
    let [key, other] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    let report = SignedReport {
        station: NodeKey(key.verifying_key().to_bytes()),
        level_mm: -12,
        signature: Signature::from_bytes(&key.sign(text.as_bytes()).to_bytes()),
    };
    assert!(report.verify([10; 32], 77, scale).is_ok());
    assert!(report.verify([10; 32], 77, later).is_err());
    assert!(report.verify([11; 32], 77, scale).is_err());
    assert!(report.verify([10; 32], 78, scale).is_err());
    assert!(SignedReport { level_mm: 12, ..report }.verify([10; 32], 77, scale).is_err());
    let station = NodeKey(other.verifying_key().to_bytes());
    assert!(SignedReport { station, ..report }.verify([10; 32], 77, scale).is_err());
}

#[test]
fn the_bound_is_the_distance_to_the_fifteenth_report_from_either_end() {
    let bound = |level_mm, groups: &[(usize, i32)]| {
        let levels = groups.iter().flat_map(|&(count, level_mm)| vec![level_mm; count]);
        bound_mm(level_mm, levels, Quorum::of(30))
    };
    assert_eq!(bound(1000, &[(14, 1450), (16, 1000)]), Some(0));
    assert_eq!(bound(1450, &[(14, 1450), (13, 1000)]), Some(450));
    assert_eq!(bound(1000, &[(14, 1450), (13, 1000)]), Some(450));
    assert_eq!(bound(1000, &[(15, 1000)]), Some(0));
    assert_eq!(bound(1000, &[(14, 1000)]), None);
    assert_eq!(bound(i32::MAX, &[(16, i32::MIN)]), Some(u32::MAX));
}

/// Seven stations, of which any three may lie, and each reports one of three levels or none.
#[test]
fn the_bound_is_the_worst_that_any_choice_of_liars_allows() {
    for case in 0..4_u32.pow(7) {
        let digits = (0..7).map(|seat| (case >> (2 * seat)) as i32 & 3);
        let levels = Vec::from_iter(digits.filter(|it| *it > 0).map(|it| it * 10));
        for level_mm in [5_i32, 10, 20, 25, 40] {
            let outside = |liars: u32| {
                let honest = (0..levels.len()).filter(|at| liars >> at & 1 == 0);
                let honest = honest.map(|at| levels[at]);
                Some(level_mm.clamp(honest.clone().min()?, honest.max()?).abs_diff(level_mm))
            };
            let each = (0..128_u32).filter(|it| it.count_ones() == 3).map(outside);
            let worst = Option::<Vec<u32>>::from_iter(each).and_then(|it| it.into_iter().max());
            assert_eq!(bound_mm(level_mm, levels.clone(), Quorum::of(7)), worst, "{levels:?}");
        }
    }
}
