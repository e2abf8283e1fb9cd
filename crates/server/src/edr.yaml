# Served at /v1/edr/api. It is apart from docs/openapi.yaml because EDR clients read only OpenAPI 3.0.
openapi: 3.0.3
info: { title: Basin's levels through OGC API - EDR, version: "1" }
servers: [url: /v1/edr]

paths:
  /:
    get: { summary: The landing page, responses: { "200": { $ref: "#/components/responses/Json" } } }
  /conformance:
    get: { summary: The conformance classes, responses: { "200": { $ref: "#/components/responses/Json" } } }
  /collections:
    get: { summary: The one collection, responses: { "200": { $ref: "#/components/responses/Json" } } }
  /collections/levels:
    get: { summary: Its extent and queries, responses: { "200": { $ref: "#/components/responses/Json" } } }
  /collections/levels/locations:
    get:
      summary: The reaches
      responses:
        "200":
          description: One feature for each reach. Its geometry is null until the authority has signed a position.
          content: { application/geo+json: { schema: { type: object } } }
  /collections/levels/locations/{reach}:
    get:
      summary: One reach's levels
      parameters:
        - { name: reach, in: path, required: true, schema: { type: string }, example: r07 }
        - $ref: "#/components/parameters/datetime"
        - $ref: "#/components/parameters/step"
        - $ref: "#/components/parameters/parameter-name"
        - $ref: "#/components/parameters/f"
        - $ref: "#/components/parameters/crs"
      responses:
        "200": { $ref: "#/components/responses/Coverage" }
        "204": { description: The span has no epochs. }
        default: { $ref: "#/components/responses/Refusal" }
  /collections/levels/position:
    get:
      summary: The levels of the reach whose reference section is nearest to a point, of those within 50 km that ran in the span
      parameters:
        - { name: coords, in: query, required: true, schema: { type: string }, example: POINT(-99.16 30.05) }
        - $ref: "#/components/parameters/datetime"
        - $ref: "#/components/parameters/step"
        - $ref: "#/components/parameters/parameter-name"
        - $ref: "#/components/parameters/f"
        - $ref: "#/components/parameters/crs"
      responses:
        "200": { $ref: "#/components/responses/Coverage" }
        "204": { description: No reach is near or the span has no epochs. }
        default: { $ref: "#/components/responses/Refusal" }

components:
  parameters:
    datetime:
      name: datetime
      in: query
      description: A time in RFC 3339, or `FROM/TO`, where `..` leaves an end open. Without it, the last 24 hours.
      schema: { type: string }
    step:
      name: step
      in: query
      description: Only the first epoch of each so many seconds of Unix time.
      schema: { type: integer, minimum: 1 }
    parameter-name: { name: parameter-name, in: query, schema: { type: string, enum: [level_mm] } }
    crs: { name: crs, in: query, schema: { type: string, enum: ["http://www.opengis.net/def/crs/OGC/1.3/CRS84"] } }
    f: { name: f, in: query, schema: { type: string, enum: [CoverageJSON] } }
  responses:
    Json: { description: A description., content: { application/json: { schema: { type: object } } } }
    Coverage:
      description: A time series, which is null where an epoch has no reading.
      content: { application/prs.coverage+json: { schema: { type: object } } }
    Refusal:
      description: What is wrong, such as an unknown parameter. It is a 503 if the relay lacks an outcome of the span.
      content: { application/json: { schema: { type: object, properties: { error: { type: string } } } } }
