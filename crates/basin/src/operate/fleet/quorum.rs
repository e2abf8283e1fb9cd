//! Which witnesses can work together. Each may be sound by itself while a link between two is down.

use super::view::WitnessView;

/// Leaves witnesses out until the rest all hear each other. Returns each that it leaves out, with the
/// names of those from which it is cut off.
///
/// The one with the most broken links goes first, and of two alike the one that does not hear. So a
/// liar that claims not to hear another puts only itself out.
pub fn cut_off<'a>(witnesses: impl Iterator<Item = &'a WitnessView>) -> Vec<(String, Vec<String>)> {
    let (mut rest, mut out) = (Vec::from_iter(witnesses), Vec::new());
    loop {
        let broken_links = |one: &WitnessView| {
            let is_broken = |other: &&&WitnessView| {
                one.deaf_to.contains(&other.name) || other.deaf_to.contains(&one.name)
            };
            let others = Vec::from_iter(rest.iter().filter(is_broken).map(|it| it.name.clone()));
            let deaf = others.iter().filter(|it| one.deaf_to.contains(it)).count();
            (others.len(), deaf, one.name.clone(), others)
        };
        let Some((1.., _, name, others)) = rest.iter().map(|it| broken_links(it)).max() else {
            return out;
        };
        rest.retain(|it| it.name != name);
        out.push((name, others));
    }
}
