//! Messages in another language.

use super::*;

fn config() -> String {
    [EXAMPLE, include_str!("../../../../../examples/wording-de.toml")].concat()
}

#[test]
fn a_message_is_wholly_in_its_language_and_names_stay_as_they_are() {
    let mut relay = Relay::steady(11);
    relay.learn(11..12, CALM_MM);
    relay.start_with(Given::default(), &config().replace("Mill Bridge", "Mühle {stage}"), 11);
    relay.run(11);
    let parts = |xml| ["language", "event", "headline", "description"].map(|it| element(xml, it));
    let given = Vec::from_iter(relay.watcher.given.documents().map(|it| parts(&it.xml).join("|")));
    assert_eq!(
        given,
        [
            "de|Hochwasser|Mühle {stage}: Major flood|Der Pegel stand bei 6,50 m (2025-02-19 21:30:00 UTC). \
             Die Stufe Major flood (6,00 m) ist erreicht.",
            "de|Hochwasser|Mühle {stage}: Entwarnung|Der Pegel stand bei 1,00 m (2025-02-19 21:31:00 UTC). \
             Die Stufe Major flood (6,00 m) ist unterschritten."
        ]
    );
}

#[test]
fn a_message_keeps_its_language_when_the_settings_change() {
    let mut relay = Relay::steady(11);
    relay.run(10);
    relay.restart(&config(), 10);
    relay.run(10);
    let languages = relay.watcher.given.documents().map(|it| it.listed().language);
    assert_eq!(Vec::from_iter(languages), [None, Some("de".into())]);
}

#[test]
fn a_wording_that_is_incomplete_or_mistyped_is_refused() {
    for (good, wrong, clue) in [
        ("stands =", "# stands =", "missing field `stands`"),
        ("{low}", "{level}", "`bracket` has an unknown placeholder"),
        ("Warnung {stage}", "Warnung {stage", "It takes {stage}"),
        ("bei {level} m", "bei m", "`level` lacks its placeholder {level}"),
        ("\"de\"", "\"de_DE\"", "`language` must be"),
        ("\"de\"", "\"German\"", "`language` must be"),
        ("\",\"", "\"'\"", "`decimal_mark` must be"),
    ] {
        let error = Config::parse(&config().replace(good, wrong)).unwrap_err();
        assert!(error.contains(clue), "{error}");
    }
}
