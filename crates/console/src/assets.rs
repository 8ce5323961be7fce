//! The page and its scripts, which are part of the binary.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";

const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../assets/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
    ("/app.js", SCRIPT, include_str!("../assets/app.js")),
    ("/changes.js", SCRIPT, include_str!("../assets/changes.js")),
    ("/chart.js", SCRIPT, include_str!("../assets/chart.js")),
    ("/connections.js", SCRIPT, include_str!("../assets/connections.js")),
    ("/cuts.js", SCRIPT, include_str!("../assets/cuts.js")),
    ("/dom.js", SCRIPT, include_str!("../assets/dom.js")),
    ("/filters.js", SCRIPT, include_str!("../assets/filters.js")),
    ("/health.js", SCRIPT, include_str!("../assets/health.js")),
    ("/heatmap.js", SCRIPT, include_str!("../assets/heatmap.js")),
    ("/ladder.js", SCRIPT, include_str!("../assets/ladder.js")),
    ("/links.js", SCRIPT, include_str!("../assets/links.js")),
    ("/overview.js", SCRIPT, include_str!("../assets/overview.js")),
    ("/rankings.js", SCRIPT, include_str!("../assets/rankings.js")),
    ("/routes.js", SCRIPT, include_str!("../assets/routes.js")),
    ("/query.js", SCRIPT, include_str!("../assets/query.js")),
    ("/start.js", SCRIPT, include_str!("../assets/start.js")),
];

pub fn routes() -> Router {
    ASSETS.iter().fold(Router::new(), |router, &(path, content_type, body)| {
        router.route(path, get(move || async move { ([(CONTENT_TYPE, content_type)], body) }))
    })
}
