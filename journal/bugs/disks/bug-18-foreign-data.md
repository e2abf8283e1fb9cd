# Bug 18: a data directory was tied to no charter and no member

**Found by** the reviews of the last release.

**How it showed.** A reach that was commissioned anew on its old `data/` pinned the stolen key again. A relay on another basin's data called signed epochs `missed`.
A station on another's data said that it held a share, and could not sign. All were healthy.

**Cause.** A process opened whatever it found, and what is on its own disk is not checked again.

**Fix.** Before anything is opened, `files::claim` marks each reach's directory with its charter and member, each archive with its charter, and a relay's `pin_dir` with each reach's charter.
A process refuses to start where there is another's mark, also beside its own. An archive can still be copied among the servers of one charter.

**Test.** `interop/test_data_directories.py`.

**Cost.** Empty files that mark the directories.

**Left.** Single files that are copied out of another's directory carry no mark.
