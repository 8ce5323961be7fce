//! What is wrong with a file and where, and the checks that all its tables share.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use toml::Spanned;

const EXCERPT_CHARS: usize = 60;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: std::io::Error },
    /// An error in the configuration file.
    #[error("{}:{line}: {message}", path.display())]
    Line { path: PathBuf, line: usize, message: String },
    /// An error in a file or directory as a whole.
    #[error("{}: {message}", path.display())]
    File { path: PathBuf, message: String },
    /// An error in a setting that is in no file yet.
    #[error("{0}")]
    Setting(String),
}

impl ConfigError {
    pub(crate) fn io(path: &Path) -> impl FnOnce(std::io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    pub(crate) fn file(path: &Path, message: impl ToString) -> Self {
        Self::File { path: path.to_owned(), message: message.to_string() }
    }
}

pub(crate) struct ConfigFault {
    /// The byte of the text at which the fault lies, if it has a place.
    pub offset: Option<usize>,
    pub message: String,
}

impl ConfigFault {
    pub fn at<T>(value: &Spanned<T>, key: &str, message: impl std::fmt::Display) -> Self {
        Self { offset: Some(value.span().start), message: format!("{key}: {message}") }
    }

    pub fn of_syntax(text: &str, error: &toml::de::Error) -> Self {
        let offset = error.span().map(|span| span.start);
        let line = offset.and_then(|offset| text.lines().nth(line_number(text, offset) - 1));
        // Quoting shows up invisible characters.
        let excerpt =
            line.map(|line| format!(", in {:?}", line.chars().take(EXCERPT_CHARS).collect::<String>()));
        Self { offset, message: format!("{}{}", error.message(), excerpt.unwrap_or_default()) }
    }

    /// `text` is the file's.
    pub fn in_file(self, path: &Path, text: &str) -> ConfigError {
        let (path, message) = (path.to_owned(), self.message);
        match self.offset {
            Some(offset) => ConfigError::Line { path, line: line_number(text, offset), message },
            None => ConfigError::File { path, message },
        }
    }
}

pub(crate) type Text = Spanned<String>;

fn line_number(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}

pub(crate) fn checked(
    key: &str,
    value: &Text,
    check: fn(&str) -> Result<(), String>,
) -> Result<String, ConfigFault> {
    check(value.get_ref()).map_err(|message| ConfigFault::at(value, key, message))?;
    Ok(value.get_ref().clone())
}

pub(crate) fn distinct<'a>(
    key: &str,
    values: impl Iterator<Item = &'a Text>,
    most: usize,
) -> Result<(), ConfigFault> {
    let mut seen = HashSet::new();
    for value in values {
        if !seen.insert(value.get_ref()) {
            return Err(ConfigFault::at(value, key, format!("{:?} is given twice", value.get_ref())));
        }
        if seen.len() > most {
            return Err(ConfigFault::at(value, key, format!("a cluster has at most {most}")));
        }
    }
    Ok(())
}
