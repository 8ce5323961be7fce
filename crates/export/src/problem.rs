//! What can be wrong with a file in a sink.

use std::fmt;

use parquet::errors::ParquetError;

/// Why a file in a sink cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("its format is version {0}, which this release does not read")]
    Version(String),
    #[error("it is damaged, or crosstap did not write it: {0}")]
    Damaged(String),
    #[error("it is a copy of {0}, or was moved from there")]
    Moved(String),
    #[error("it is a copy or was renamed, since crosstap gives no file such a name")]
    Misnamed,
    /// A part of it could not be fetched, which says nothing about the file.
    #[error(transparent)]
    Unavailable(std::io::Error),
}

impl FormatError {
    pub fn damaged(problem: impl ToString) -> FormatError {
        FormatError::Damaged(problem.to_string())
    }

    /// `written` is the path that the file names as its own, if it names one.
    pub(crate) fn check_path(written: Option<&str>, found: &str) -> Result<(), FormatError> {
        written
            .filter(|&written| written != found)
            .map_or(Ok(()), |path| Err(FormatError::Moved(path.into())))
    }
}

impl From<ParquetError> for FormatError {
    fn from(error: ParquetError) -> FormatError {
        FormatError::damaged(error)
    }
}

/// A reason to doubt an answer that was given from the rest of the sink.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Problem {
    /// The file that it is about.
    pub location: String,
    /// What is wrong, and what that means for the answer.
    pub text: String,
}

impl Problem {
    /// Leaves each file's first problem, since the others follow from it.
    pub fn keep_first_of_each_file(problems: &mut Vec<Problem>) {
        problems.sort_by(|a, b| a.location.cmp(&b.location));
        problems.dedup_by(|a, b| a.location == b.location);
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        // Names and quoted values come from files, and a terminal would obey control characters.
        out.write_str(&format!("{}: {}", self.location, self.text).replace(char::is_control, "\u{fffd}"))
    }
}

impl serde::Serialize for Problem {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
