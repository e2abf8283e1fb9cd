//! Cutting a long CSV file between its rows, so that the pieces can be parsed at once.

use std::io::{self, BufRead};

/// A piece may grow to so many times its least length, which bounds the memory.
const MOST_TIMES: usize = 16;

/// Adds whole rows to `bytes`, until it has added `least` bytes or the input ends. Lines may end in
/// CR, LF or both, and a quoted cell may hold several.
pub fn read_rows(input: &mut dyn BufRead, bytes: &mut Vec<u8>, least: usize) -> io::Result<()> {
    let (mut taken, mut last, mut is_quoted, mut has_closed) = (0, b'\n', false, false);
    loop {
        let buffer = input.fill_buf()?;
        let cut = buffer.iter().position(|&byte| {
            let begins_a_row = !is_quoted && b"\r\n".contains(&last) && byte != b'\n';
            let is_a_quote =
                byte == b'"' && (is_quoted || has_closed || b",;\t|\r\n".contains(&last));
            (has_closed, is_quoted) = (is_a_quote && is_quoted, is_quoted != is_a_quote);
            (last, taken) = (byte, taken + 1);
            begins_a_row && taken > least
        });
        if taken > least * MOST_TIMES {
            return Err(io::Error::other("a row is too long, or a quote is not closed"));
        }
        let length = cut.unwrap_or(buffer.len());
        bytes.extend(&buffer[..length]);
        input.consume(length);
        if cut.is_some() || length == 0 {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_falls_between_rows_however_they_end_and_whatever_they_quote() {
        for row in ["a,b,c\r", "a,b,c\r\n", "a,6\" up\n", "a;\"say \"\"b\"\"\nc\";d\n"] {
            let mut bytes = Vec::new();
            read_rows(&mut row.repeat(2).as_bytes(), &mut bytes, 4).unwrap();
            assert_eq!(bytes, row.as_bytes());
        }
    }
}
