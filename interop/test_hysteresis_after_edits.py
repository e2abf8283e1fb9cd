"""An edit of the title, while only the hysteresis holds a warning."""

from test_notices_across_datums import FalseNoticeError
from test_notices_by_former_settings import agency, valley  # noqa: F401


def edit_the_title(valley, agency, lower_name: str) -> None:  # noqa: F811
    valley.set_stages({"Lower": 4000, "Major": 6000})
    settings = valley.basin.directory / "residents.toml"
    settings.write_text(settings.read_text().replace("Lower", lower_name))
    valley.up()
    valley.river_goes_to(6500, 5950)
    settings.write_text(settings.read_text().replace("Valley", "The Valley"))
    valley.reload()
    valley.let_pass(4)
    if "still stands" not in (text := agency.taken[-1]["text"]):
        raise FalseNoticeError(text)


def test_a_new_title_lowers_no_warning(valley, agency):  # noqa: F811
    edit_the_title(valley, agency, "Lower")


def test_nor_does_it_if_two_stages_share_a_name(valley, agency):  # noqa: F811
    edit_the_title(valley, agency, "Major")
