<?xml version="1.0" encoding="UTF-8"?>
<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2">
  <identifier>basin-{{ settings.place.reach }}-{{ heading.name }}</identifier>
  <sender>{{ heading.sender }}</sender>
  <sent>{{ words::cap_time(heading.sent_ms) }}</sent>
  <status>{{ heading.status|fmt("{:?}") }}</status>
  <msgType>{% if references.is_empty() %}Alert{% else %}Update{% endif %}</msgType>
  <scope>Public</scope>
  {%- if heading.status == AlertStatus::Exercise %}
  <note>Flood warning exercise of {{ heading.sender }}</note>
  {%- endif %}
  {%- if !references.is_empty() %}
  <references>
    {%- for it in references %}{% if !loop.first %} {% endif -%}
    {{ it.sender }},basin-{{ settings.place.reach }}-{{ it.name }},{{ words::cap_time(it.sent_ms) }}
    {%- endfor -%}
  </references>
  {%- endif %}
  <info>
    <language>{{ self.wording().language }}</language>
    <category>Met</category>
    <event>{{ self.wording().event }}</event>
    {%- if let Some(stage) = stage %}
    <responseType>{{ stage.response_type()|fmt("{:?}") }}</responseType>
    <urgency>Immediate</urgency>
    {%- else %}
    <responseType>AllClear</responseType>
    <urgency>Past</urgency>
    {%- endif %}
    <severity>{{ self.severity()|fmt("{:?}") }}</severity>
    <certainty>Observed</certainty>
    {%- if let Some(expires_ms) = heading.expires_ms %}
    <expires>{{ words::cap_time(expires_ms) }}</expires>
    {%- endif %}
    <senderName>{{ settings.title }}</senderName>
    <headline>{{ self.headline() }}</headline>
    <description>{{ self.description() }}</description>
    {%- if let Some(instruction) = self.instruction() %}
    <instruction>{{ instruction }}</instruction>
    {%- endif %}
    {%- if let Some(site) = site %}
    <web>{{ site }}/reaches/{{ settings.place.reach }}</web>
    {%- endif %}
    {%- for (name, value) in self.parameters() %}
    <parameter><valueName>basin:{{ name }}</valueName><value>{{ value }}</value></parameter>
    {%- endfor %}
    <area>
      <areaDesc>{{ settings.place.name }}</areaDesc>
      {%- if let Some(polygon) = settings.place.polygon %}{% if heading.expires_ms.is_some() %}
      <polygon>{{ polygon }}</polygon>
      {%- endif %}{% endif %}
      <geocode><valueName>basin:reach</valueName><value>{{ settings.place.reach }}</value></geocode>
      {%- for (scheme, codes) in settings.place.geocodes if heading.expires_ms.is_some() %}{% for code in codes %}
      <geocode><valueName>{{ scheme }}</valueName><value>{{ code }}</value></geocode>
      {%- endfor %}{% endfor %}
    </area>
  </info>
</alert>
