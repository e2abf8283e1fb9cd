//! `3,000` is 3 in some countries, and 3000 in others. The cells around it show which a reader would take.

use basin_node::measurement::whole_number;

/// Rewrites numbers with decimal commas as ones with points. Where commas are decimal marks, cells are
/// usually separated by semicolons.
pub fn use_points(cells: Vec<&mut String>, has_semicolons: bool) {
    let are_shown = cells.iter().any(|it| has_a_sure_decimal_comma(it));
    for cell in cells.into_iter().filter(|it| it.contains(['.', ','])) {
        let whole = cell.split(',').next().unwrap_or_default();
        if are_shown && whole.contains('.') && whole.split('.').skip(1).all(|it| it.len() == 3) {
            cell.retain(|it| it != '.');
        }
        if (are_shown || has_semicolons) && cell.matches(['.', ',']).count() == 1 {
            *cell = cell.replace(',', ".");
        }
    }
}

fn has_a_sure_decimal_comma(cell: &str) -> bool {
    let Some((whole, _)) = cell.split_once(',') else { return false };
    whole.contains('.')
        || whole_number(cell).is_some_and(|it| Some(it) == whole_number(&cell.replace(',', ".")))
}
