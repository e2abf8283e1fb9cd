<?xml version="1.0" encoding="UTF-8"?>
<feed xmlns="http://www.w3.org/2005/Atom">
  <id>{{ self.id() }}</id>
  <link rel="self" href="{{ feed.site }}{{ path }}/alerts.atom"/>
  <title>{{ title }}: flood alerts</title>
  {%- if !lacking.is_empty() %}
  <subtitle>This feed may lack alerts of{% for it in lacking %}{% if !loop.first %},{% endif %} {{ it.reach }}{% endfor %}.</subtitle>
  {%- endif %}
  {%- for it in lacking if path.is_empty() %}
  <link rel="related" type="application/atom+xml" title="{{ it.name }}" href="{{ feed.site_of(&true) }}/reaches/{{ it.reach }}/alerts.atom"/>
  {%- endfor %}
  <author><name>{{ feed.issuer.sender }}</name></author>
  <updated>{{ words::rfc3339(&self.updated_ms()) }}</updated>
  {%- for (reach, entry, is_borrowed) in entries %}
  {%- let site = feed.site_of(is_borrowed) %}
  <entry{% if let Some(language) = entry.language %} xml:lang="{{ language }}"{% endif %}>
    <id>{{ entry.entry_id }}</id>
    <title>{{ entry.labelled_title() }}</title>
    <updated>{{ words::rfc3339(entry.heading.sent_ms) }}</updated>
    <summary>{{ entry.summary }}</summary>
    <link rel="alternate" type="application/cap+xml" href="{{ site }}/alerts/{{ reach }}/{{ entry.heading.name }}"/>
    <link rel="related" type="text/html" href="{{ site }}/reaches/{{ reach }}"/>
  </entry>
  {%- endfor %}
</feed>
