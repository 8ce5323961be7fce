mod build;
mod fragments;
mod guesses;
mod headers;
mod rebuild;
mod unread;
mod wrappings;
