mod build;
mod fragments;
mod guesses;
mod headers;
mod unread;
mod wrappings;
