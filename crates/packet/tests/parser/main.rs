mod build;
mod fragments;
mod headers;
mod wrappings;
